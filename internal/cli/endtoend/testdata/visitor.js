"use strict";

// The visitor uses the status page on a phone, and lists in data-failures what two refreshes have disturbed.
const screenWidth = 390; // Chromium's smallest window is wider.
document.documentElement.style.width = `${screenWidth}px`;
const link = document.querySelector("#group-2 a");
link.focus();
getSelection().selectAllChildren(link);
link.scrollIntoView();
const linkTop = link.getBoundingClientRect().top;

setTimeout(() => {
  const checks = {
    selection: getSelection().toString() === "Group 2",
    focus: document.activeElement === link,
    scroll: scrollY > 0 && Math.abs(link.getBoundingClientRect().top - linkTop) < 2,
    width: [...document.querySelectorAll("td, progress, svg")].every(
      (element) => element.getBoundingClientRect().right <= screenWidth),
  };
  document.documentElement.dataset.failures = Object.keys(checks).filter((name) => !checks[name]).join(" ");
}, 6000);
