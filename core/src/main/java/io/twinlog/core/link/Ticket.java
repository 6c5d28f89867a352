package io.twinlog.core.link;

/** What a broker shows for a lease. Each grantor has a floor, which only rises, and refuses the tickets below it. */
public record Ticket(int generation, int term) {
    public static final Ticket LOWEST = new Ticket(-1, 0);

    public boolean atLeast(Ticket other) {
        return generation != other.generation ? generation > other.generation : term >= other.term;
    }

    public Ticket max(Ticket other) {
        return atLeast(other) ? this : other;
    }
}
