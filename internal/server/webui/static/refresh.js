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
      updateNode(document.querySelector("main"), page.querySelector("main"));
      document.title = page.title;
    }
  } catch {
    message = "This node does not answer. Every other node serves the same page.";
  }
  const alert = document.getElementById("alert");
  if (alert.textContent !== message) {
    alert.textContent = message;
  }
}

// updateNode makes shown equal to latest, and changes only what differs. The selection, the focus and the scroll
// positions belong to nodes, so they would be lost if the nodes were replaced.
function updateNode(shown, latest) {
  if (shown.isEqualNode(latest)) {
    return;
  }
  if (shown.nodeType !== Node.ELEMENT_NODE) {
    shown.nodeValue = latest.nodeValue;
    return;
  }
  for (const name of new Set([...shown.getAttributeNames(), ...latest.getAttributeNames()])) {
    if (!latest.hasAttribute(name)) {
      shown.removeAttribute(name);
    } else if (shown.getAttribute(name) !== latest.getAttribute(name)) {
      shown.setAttribute(name, latest.getAttribute(name));
    }
  }
  updateChildren(shown, latest);
}

// updateChildren pairs children by id, so that a row stays the same node when others appear or disappear.
// It pairs children without an id by position.
function updateChildren(shown, latest) {
  const childrenById = new Map([...shown.children].map((child) => [child.id, child]));
  let next = shown.firstChild;
  const removeUntil = (end) => {
    while (next !== end) {
      const obsolete = next;
      next = next.nextSibling;
      obsolete.remove();
    }
  };
  for (const child of [...latest.childNodes]) {
    const partner = child.id ? childrenById.get(child.id) : next;
    if (partner?.parentNode === shown && partner.nodeName === child.nodeName && partner.id === child.id) {
      removeUntil(partner);
      next = partner.nextSibling;
      updateNode(partner, child);
    } else {
      shown.insertBefore(child, next);
    }
  }
  removeUntil(null);
}

async function runRefreshLoop() {
  if (!document.hidden) {
    await refreshPage();
  }
  setTimeout(runRefreshLoop, refreshIntervalMs);
}

setTimeout(runRefreshLoop, refreshIntervalMs);
