// Names and messages come from the clusters' users, so text only ever enters the page as text nodes.
"use strict";

const REFRESH_MS = 1000;
const ANSWER_LIMIT_MS = 5000;
const MOST_TOPICS = 10;
const MOST_BROKERS = 8;
const LINK = new URLSearchParams(location.search).get("link");
const byId = (id) => document.getElementById(id);
const number = (value) => (value == null ? "unknown" : value.toLocaleString("en-US"));
const clock = (ms) => new Date(ms).toLocaleTimeString();

function span(ms) {
  if (ms == null) return "unknown";
  if (ms < 1000) return `${ms} ms`;
  return ms < 120000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60000)} min`;
}

function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

function card(title, tone, role, facts) {
  const rows = facts.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]);
  return element("section", tone, element("h2", "", title), element("p", "role", role), element("dl", "", ...rows));
}

const writes = (status) => status != null && (status.takes_writes ?? status.role === "writer");
const has = (status, code) => status.problems.some((problem) => problem.code === code);
const loss = (status) => (status.protection === "zero-loss" ? "nothing" : status.loss_ms == null ? "unknown" : `up to ${span(status.loss_ms)}`);

const protection = (status) => status.protection + (status.doubt && status.figures.degraded_ms ? ` for ${span(status.figures.degraded_ms)}` : "");
const held = (figures) => `${number(figures.held_records)} records${figures.held_ms ? `, for ${span(figures.held_ms)}` : ""}`;

function rate(traffic) {
  if (traffic.length === 0) return "unknown";
  const bytes = traffic.reduce((sum, topic) => sum + topic.bytes_per_second, 0);
  return bytes < 1e6 ? `${(bytes / 1e3).toFixed(1)} KB/s` : `${(bytes / 1e6).toFixed(1)} MB/s`;
}

function releases(status) {
  const own = Object.entries(status.releases).filter(([node]) => /^(broker|controller) /.test(node));
  return [...new Set(own.map(([, release]) => release))].join(", ") || "unknown";
}

function regionCard(region, nowMs) {
  const status = region.status;
  if (!status) {
    const last = region.answered_ms == null ? "never" : `${span(nowMs - region.answered_ms)} ago`;
    return card(region.name, "bad", "No answer", [["Last answer", last], ["Why", region.error]]);
  }
  const facts = [["Cluster", status.cluster_id], ["Generation", `${status.generation}, ${status.phase.toLowerCase()}`]];
  if (status.activity) facts.push(["Under way", status.activity]);
  if (status.paused) facts.push(["Mirroring", "paused"]);
  facts.push(["Partitions", `${number(status.partitions)} in ${number(status.topics)} topics`]);
  facts.push(["Protection", protection(status)], [status.role === "standby" ? "Copying" : "Writing", rate(status.traffic)]);
  if (status.role === "writer" && status.protection !== "asynchronous") facts.push(["Held for the standby", held(status.figures)]);
  facts.push(["Twinlog", releases(status)]);
  if (writes(status)) return card(region.name, "good", "Writer", facts);
  if (status.role === "writer") return card(region.name, "bad", "Writer without a lease", facts);
  if (status.role === "fenced") return card(region.name, "bad", "Fenced", facts);
  facts.push(["A failover loses", loss(status)], ["Lag in records", number(status.lag_records)], ["Would be cut", number(status.figures.records_at_risk)]);
  return status.promotable
    ? card(region.name, "good", "Standby, promotable", facts)
    : card(region.name, "warn", "Standby, not promotable", facts);
}

function witnessCard(picture) {
  const views = picture.regions.map((region) => [region, region.status?.syncs.find((sync) => sync.kind === "witness")]);
  const known = views.filter(([, sync]) => sync);
  const reached = known.filter(([, sync]) => sync.success_age_ms != null && sync.success_age_ms < ANSWER_LIMIT_MS);
  const facts = views.map(([region, sync]) => [
    `From the ${region.status?.role ?? "silent"} side`,
    !sync ? "unknown" : sync.success_age_ms == null ? "never heard" : `heard ${span(sync.success_age_ms)} ago`,
  ]);
  if (known.length === 0) return card(picture.witness, "unknown", "Witness, unknown", facts);
  if (reached.length === 0) return card(picture.witness, "bad", "Witness, no answer", facts);
  return card(picture.witness, reached.length === known.length ? "good" : "warn", "Witness", facts);
}

function headline(picture, statuses) {
  const writers = picture.regions.filter((region) => writes(region.status));
  const cutOff = statuses.find((status) => has(status, "line-cut"));
  if (cutOff) return ["bad", `The writer is alive behind a cut line. Do not fail over: the loss would be ${loss(cutOff)}.`];
  if (writers.length === 0 && statuses.some((status) => has(status, "no-writer"))) return ["bad", "No cluster takes writes."];
  if (writers.length === 0) return ["bad", "No cluster that answers is the writer."];
  if (writers.length > 1) return ["bad", "Both clusters say that they are the writer."];
  const ready = statuses.some((status) => status.promotable && !status.problems.some((problem) => problem.blocking));
  return [ready ? "good" : "bad", `${writers[0].name} writes. ${ready ? "The standby is ready to take over." : "No standby is ready."}`];
}

function drawProblems(statuses) {
  // Each cluster also passes on what the other reports, and times the same slowness a moment apart.
  const own = (problem) => problem.text.replace(/^The (writer|standby) reports: /, "").replace(/[\d.]+( ms|%)/g, "");
  const distinct = new Map(statuses.flatMap((status) => status.problems).map((problem) => [own(problem), problem]));
  const weight = (problem) => (["no-writer", "line-cut"].includes(problem.code) ? 2 : Number(problem.blocking));
  const problems = [...distinct.values()].sort((a, b) => weight(b) - weight(a));
  byId("problems-section").hidden = problems.length === 0;
  byId("problems").replaceChildren(
    ...problems.map((problem) =>
      element("li", weight(problem) ? "bad" : "warn", problem.text, element("p", "quiet", problem.remedy))),
  );
}

// Times at which the figure was unknown are shaded, and the line breaks there.
function drawChart(svg, samples, field) {
  const [left, top, bottom, right] = [60, 8, 128, svg.clientWidth - 2];
  const lastMs = samples.at(-1)?.time_ms ?? Date.now();
  const firstMs = Math.min(samples[0]?.time_ms ?? lastMs, lastMs - 30000);
  const most = Math.max(10, ...samples.map((sample) => sample[field] ?? 0));
  const x = (ms) => left + ((right - left) * (ms - firstMs)) / (lastMs - firstMs);
  const y = (value) => bottom - ((bottom - top) * value) / most;
  const parts = [0, most].flatMap((value) => [
    shape("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    shape("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, number(value)),
  ]);
  let path = "";
  samples.forEach((sample, i) => {
    const before = samples[i - 1] ?? sample;
    if (sample[field] == null) {
      const from = Math.round(x(before.time_ms));
      parts.push(shape("rect", { x: from, width: Math.round(x(sample.time_ms)) - from, y: top, height: bottom - top }));
    } else {
      path += `${i === 0 || before[field] == null ? "M" : "L"}${x(sample.time_ms)} ${y(sample[field])}h0`;
    }
  });
  svg.replaceChildren(
    ...parts,
    shape("path", { d: path }),
    shape("text", { x: left, y: bottom + 16 }, clock(firstMs)),
    shape("text", { x: (left + right) / 2, y: bottom + 16, "text-anchor": "middle" }, "shaded: unknown"),
    shape("text", { x: right, y: bottom + 16, "text-anchor": "end" }, clock(lastMs)),
  );
}

function toneOf(lag) {
  if (lag.lag_records == null) return "unknown";
  if (lag.lag_records === 0) return "good";
  if (lag.lag_ms == null) return "warn";
  return lag.lag_ms < 1000 ? "close" : lag.lag_ms < 10000 ? "warn" : "bad";
}

const describe = (lag) => `${lag.topic}-${lag.partition}: lag in records ${number(lag.lag_records)}, in time ${span(lag.lag_ms)}`;

function drawMap(mostRecordsFirst) {
  const worstFirst = mostRecordsFirst.toSorted((a, b) => (b.lag_ms ?? Number.MAX_VALUE) - (a.lag_ms ?? Number.MAX_VALUE));
  const lags = worstFirst.toSorted((a, b) => (a.topic === b.topic ? a.partition - b.partition : a.topic < b.topic ? -1 : 1));
  const canvas = byId("map");
  const width = byId("pointed").clientWidth;
  const cell = Math.max(2, Math.min(18, Math.floor(Math.sqrt((width * 240) / lags.length))));
  const columns = Math.floor(width / cell);
  [canvas.width, canvas.height] = [width, Math.ceil(lags.length / columns) * cell];
  const pen = canvas.getContext("2d");
  const colours = getComputedStyle(document.documentElement);
  const side = cell > 3 ? cell - 1 : cell;
  lags.forEach((lag, i) => {
    pen.fillStyle = colours.getPropertyValue(`--${toneOf(lag)}`);
    pen.fillRect((i % columns) * cell, Math.floor(i / columns) * cell, side, side);
  });
  const caption = (lag) => {
    byId("pointed").textContent = lag ? describe(lag) : lags.length ? `Worst is ${describe(worstFirst[0])}` : "No partitions to show.";
  };
  canvas.onmousemove = (event) => caption(lags[Math.floor(event.offsetY / cell) * columns + Math.floor(event.offsetX / cell)]);
  if (!canvas.matches(":hover")) caption(null);
}

// Those that are furthest behind come first, by whole seconds so that the rows keep still, and then the busiest.
function drawTopics(statuses) {
  const standby = statuses.find((status) => status.role === "standby");
  const writer = statuses.find(writes);
  const topics = new Map();
  for (const lag of (standby ?? writer)?.lags ?? []) {
    const topic = topics.get(lag.topic) ?? { name: lag.topic, records: 0, ms: 0, written: [], copied: [] };
    topic.records += lag.lag_records ?? Infinity;
    topic.ms = Math.max(topic.ms, lag.lag_ms ?? Infinity);
    topics.set(lag.topic, topic);
  }
  writer?.traffic.forEach((each) => topics.get(each.topic)?.written.push(each));
  standby?.traffic.forEach((each) => topics.get(each.topic)?.copied.push(each));
  const busy = (topic) => topic.written[0]?.bytes_per_second ?? 0;
  const known = (value) => (value === Infinity ? null : value);
  const first = [...topics.values()].sort((a, b) => Math.floor(b.ms / 1000) - Math.floor(a.ms / 1000) || busy(b) - busy(a));
  const cells = (topic) => [topic.name, rate(topic.written), rate(topic.copied), number(known(topic.records)), span(known(topic.ms))];
  const row = (topic) => element("tr", "", ...cells(topic).map((text) => element("td", "", text)));
  byId("topics").replaceChildren(...first.slice(0, MOST_TOPICS).map(row));
}

// Those that stand out come first, and then the longest waits, by tenths of a second so that the rows keep still.
function drawBrokers(id, rows, stages, order) {
  const standsOut = (row) => Boolean(row.slow || row.bypassed);
  const mark = (row) => (row.bypassed ? `, bypassed for ${span(row.bypassed.for_ms)}` : row.slow ? ", slow" : "");
  const tenths = (row) => Math.floor((row.stages[order]?.mean_ms ?? 0) / 100);
  const first = rows.toSorted((a, b) => standsOut(b) - standsOut(a) || tenths(b) - tenths(a));
  const wait = (timed) => (timed ? `${Math.round(timed.p50_ms)} / ${Math.round(timed.p99_ms)}` : "-");
  const cells = (row) => [
    `${row.broker}${mark(row)}`,
    ...stages.map((stage) => wait(row.stages[stage])),
    row.as_follower_ms == null ? "-" : `${Math.round(row.as_follower_ms)}`,
  ];
  const line = (row) => element("tr", standsOut(row) ? "slow" : "", ...cells(row).map((text) => element("td", "", text)));
  const more = rows.length > MOST_BROKERS ? [element("tr", "quiet", element("td", "", `${rows.length - MOST_BROKERS} more`))] : [];
  byId(id).replaceChildren(...first.slice(0, MOST_BROKERS).map(line), ...more);
}

function drawWaits(statuses) {
  const side = (name) => statuses.map((status) => status.by_broker[name]).find((rows) => rows.length) ?? [];
  drawBrokers("writers", side("writers"), ["write", "queue", "append", "replication", "receipt", "pause"], "write");
  drawBrokers("standbys", side("standbys"), ["round_trip", "line_queue", "append", "replication", "pause"], "replication");
}

// Once, or a link could be replaced under a click.
function drawLinks(picture) {
  if (byId("link").hasChildNodes()) return;
  const anchor = (name) => Object.assign(element("a", "", name), { href: `?link=${encodeURIComponent(name)}` });
  const others = picture.links.filter((name) => name !== picture.link).flatMap((name) => [" | ", anchor(name)]);
  byId("link").replaceChildren(`link ${picture.link}`, ...others);
}

function drawEvents(events) {
  const tones = { switchover: "good", rejoin: "good", failover: "bad", truncation: "warn", gap: "warn" };
  const items = events.map((event) => {
    const by = event.ordered_by && !event.summary.includes(event.ordered_by) ? `, ordered by ${event.ordered_by}` : "";
    const detail = `${new Date(event.time_ms).toLocaleString()} at ${event.cluster}, generation ${event.generation}${by}`;
    return element("li", tones[event.kind] ?? "unknown", element("b", "", event.kind), " ", event.summary, element("p", "quiet", detail));
  });
  byId("events").replaceChildren(...(items.length ? items : [element("li", "quiet", "Nothing has happened yet.")]));
}

function say(tone, text) {
  byId("headline").className = tone;
  if (byId("headline").textContent !== text) byId("headline").textContent = text;
}

function draw(picture) {
  const statuses = picture.regions.flatMap((region) => region.status ?? []);
  const [local, peer] = picture.regions.map((region) => regionCard(region, picture.now_ms));
  drawLinks(picture);
  say(...headline(picture, statuses));
  byId("sites").replaceChildren(local, witnessCard(picture), peer);
  drawProblems(statuses);
  drawChart(byId("loss"), picture.samples, "loss_ms");
  drawChart(byId("lag"), picture.samples, "lag_records");
  drawChart(byId("point"), picture.samples, "point_age_ms");
  drawMap((statuses.find((status) => status.role === "standby") ?? statuses[0])?.lags ?? []);
  drawTopics(statuses);
  drawWaits(statuses);
  drawEvents(picture.events);
}

async function refresh() {
  let picture = null;
  try {
    picture = await (await fetch(LINK ? `links/${encodeURIComponent(LINK)}/picture.json` : "picture.json", { signal: AbortSignal.timeout(ANSWER_LIMIT_MS) })).json();
  } catch {
    say("bad", "The console does not answer, so this page is out of date.");
  }
  document.body.classList.toggle("disconnected", !picture);
  setTimeout(refresh, REFRESH_MS);
  if (picture) {
    draw(picture);
    window.onresize = () => draw(picture);
  }
}

refresh();
