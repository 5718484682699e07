"use strict";

const refreshIntervalMs = 2000;
const fetchTimeoutMs = 8000;

// refreshPage keeps the last content, dimmed, while the node or the control group is unavailable.
async function refreshPage() {
  let message;
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(fetchTimeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    message = page.getElementById("alert").textContent;
    if (response.ok) {
      replaceContent(page.querySelector("main"));
    }
  } catch {
    message = "This node does not answer. Every other node serves the same page.";
  }
  document.getElementById("alert").textContent = message;
}

function replaceContent(content) {
  const offsets = [...document.querySelectorAll("section")].map((section) => [section.id, section.scrollLeft]);
  document.querySelector("main").replaceWith(content);
  for (const [id, offset] of offsets) {
    document.getElementById(id)?.scrollTo(offset, 0);
  }
}

async function runRefreshLoop() {
  // A refresh would discard the text that the user has selected.
  if (!document.hidden && getSelection().isCollapsed) {
    await refreshPage();
  }
  setTimeout(runRefreshLoop, refreshIntervalMs);
}

setTimeout(runRefreshLoop, refreshIntervalMs);
