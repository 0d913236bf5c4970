// Polling. A panel counts as live only until its next reply is due, so a hung server cannot look healthy.

import { getElement, setContent } from "./dom.js";

const REQUEST_TIMEOUT_MS = 10000; // Longer than the server's own timeout, whose error names the cause.
const REPLY_ALLOWANCE_MS = 3000;
const CHECK_INTERVAL_MS = 500;
// A query that succeeds slowly, as on a large fleet, then waits this many times its own duration.
const BACKOFF_FACTOR = 5;

const feeds = [];

export async function fetchJson(name, parameters = {}) {
  let response, body;
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    response = await fetch(`/api/${name}?${new URLSearchParams(parameters)}`, { signal, cache: "no-store" });
    body = await response.json();
  } catch {
    throw new Error("the dashboard's server does not answer");
  }
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** Call `refreshPanels` forever, and mark the elements `ids` while it is late. Return a function that calls it now. */
export function startFeed(ids, intervalMs, refreshPanels) {
  // Date.now, unlike performance.now, advances while the device sleeps.
  const feed = { ids, liveUntilMs: Date.now() + REPLY_ALLOWANCE_MS, updatedAtMs: Infinity, error: null };
  async function refreshFeed() {
    const startMs = Date.now();
    let delayMs = intervalMs;
    try {
      await refreshPanels();
      const durationMs = Date.now() - startMs;
      delayMs = Math.max(intervalMs, BACKOFF_FACTOR * Math.min(durationMs, intervalMs));
      const liveUntilMs = startMs + delayMs + 2 * Math.min(durationMs, REQUEST_TIMEOUT_MS) + REPLY_ALLOWANCE_MS;
      Object.assign(feed, { liveUntilMs, updatedAtMs: startMs, error: null });
    } catch (error) {
      feed.error = error.message;
    }
    markStaleFeeds();
    return delayMs;
  }
  async function pollFeed() {
    setTimeout(pollFeed, document.hidden ? CHECK_INTERVAL_MS : await refreshFeed());
  }
  feeds.push(feed);
  pollFeed();
  return refreshFeed;
}

function markStaleFeeds() {
  const stale = feeds.filter((feed) => feed.error || Date.now() > feed.liveUntilMs);
  const staleIds = new Set(stale.flatMap((feed) => feed.ids));
  for (const id of feeds.flatMap((feed) => feed.ids)) getElement(id).classList.toggle("stale", staleIds.has(id));
  const cause = stale.find((feed) => feed.error)?.error ?? "a reply is overdue";
  const updatedAtMs = Math.min(...stale.map((feed) => feed.updatedAtMs));
  const age = updatedAtMs < Infinity ? ` It is from ${new Date(updatedAtMs).toLocaleString()}.` : "";
  getElement("error").hidden = !stale.length;
  setContent("error", stale.length ? `The grey data is out of date: ${cause}.${age}` : "");
}

setInterval(markStaleFeeds, CHECK_INTERVAL_MS);
document.addEventListener("visibilitychange", markStaleFeeds);
