# A witness of one core is swamped as a link of 2 x 48 arms

State: open
Found by: a model running [a drill on 2 x 48](../full-size-0.6.md)

On ad4cfd36 the witness had no idle time for 85 s from the link's arming, nearly all in its `server-dispatch` threads. Its host took 17%, and the tunnel about 28%. Before and after, it was half idle.
The driver's calls to it timed out, so the link stayed in `RETURNING` for those 85 s, and was not protected. `check` said READY, with its warning of a degraded link.

The cause is not traced. It looks like [redials that swamp a starved node](redials-swamp-a-starved-node.md): each call that times out costs another TLS handshake, from 48 brokers. Give the witness more cores, until a fix bounds that.
