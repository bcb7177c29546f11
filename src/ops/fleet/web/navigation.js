// Keeps the address, the inputs, the focus and clicks in step with a view that sorts itself.

import { patch } from "./dom.js";
import { addressOf } from "./parts.js";

let shownName = "";

// The historian that the address names, or "" for the overview.
export function chosenName() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch (malformed) {
    return location.hash;
  }
}

function linkTo(main, address) {
  return [...main.querySelectorAll("a")].find((link) => link.getAttribute("href") === address);
}

// A detail opens at its top. The overview comes back at the historian that was open.
function arrive(main, from) {
  scrollTo(0, 0);
  const target = main.querySelector("h2") || linkTo(main, addressOf({ name: from }));
  if (target && !document.activeElement.matches("input")) target.focus();
}

export function show(main, view) {
  const focused = document.activeElement.matches("main a") && document.activeElement.getAttribute("href");
  patch(main, view);
  if (shownName !== chosenName()) {
    arrive(main, shownName);
    shownName = chosenName();
  } else if (focused && document.activeElement.getAttribute("href") !== focused) {
    // The link that had the focus is now another historian's.
    document.activeElement.blur();
    const same = linkTo(main, focused);
    if (same) same.focus({ preventScroll: true });
  }
}

// Any part of a row opens the historian that was there when the press began. An address is for copying.
function followPresses(main) {
  let pressed = null;
  main.addEventListener("pointerdown", ({ target }) => {
    const historian = !target.closest("code") && target.closest(".historian");
    pressed = historian && (historian.querySelector("a") || historian).getAttribute("href");
  });
  main.addEventListener("click", (event) => {
    const plain = event.detail > 0 && !event.ctrlKey && !event.metaKey && !event.shiftKey;
    if (!pressed || !plain || !getSelection().isCollapsed) return;
    event.preventDefault();
    location.hash = pressed;
  });
}

// The address keeps the inputs' values, so that a wall comes back as it was. Calls `changed` after any move.
export function follow(main, inputs, changed) {
  const readAddress = () => {
    for (const input of inputs) {
      input.value = new URLSearchParams(location.search).get(input.id) || "";
      if (input.selectedIndex < 0) input.selectedIndex = 0;
    }
  };
  for (const input of inputs) {
    input.addEventListener("input", () => {
      const url = new URL(location);
      url.searchParams.set(input.id, input.value);
      if (input.type === "search") url.hash = "";
      history.replaceState(null, "", url);
      changed();
    });
  }
  addEventListener("popstate", () => {
    readAddress();
    changed();
  });
  followPresses(main);
  readAddress();
}
