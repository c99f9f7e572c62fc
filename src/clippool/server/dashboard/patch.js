// Brings the page in line with a new drawing of it, and changes only what differs. An element that stays keeps
// its focus, its selected text and its scroll position. `data-key` follows an element through a change of order.

const HANDLERS = ["onclick", "onsubmit", "onkeydown", "onpointerdown", "onpointermove"];

const kindOf = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function patchNode(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return;
  }
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  for (const name of HANDLERS) old[name] = fresh[name];
  patch(old, [...fresh.childNodes]);
}

export function patch(parent, children) {
  const unused = new Map();
  for (const old of [...parent.childNodes].reverse()) {
    if (!unused.has(kindOf(old))) unused.set(kindOf(old), []);
    unused.get(kindOf(old)).push(old);
  }
  const pairs = children.map((fresh) => [unused.get(kindOf(fresh))?.pop(), fresh]);
  for (const old of [...unused.values()].flat()) old.remove();
  let next = parent.firstChild;
  for (const [old, fresh] of pairs) {
    if (old) patchNode(old, fresh);
    if (old && old === next) next = next.nextSibling;
    else parent.insertBefore(old ?? fresh, next);
  }
}

const nameOf = (element) => `${kindOf(element)} ${element.getAttribute("aria-label") ?? element.textContent}`;

// A browser takes the focus from an element that moves. If it has gone, its like in the same card gets the
// focus, or else the card.
export function patchKeepingFocus(parent, children) {
  const focused = document.activeElement;
  const card = parent.contains(focused) && focused.closest(".card");
  patch(parent, children);
  if (!card || document.activeElement === focused) return;
  const like = (old, root) =>
    old.isConnected ? old : [...root.querySelectorAll(old.localName)].find((one) => nameOf(one) === nameOf(old));
  const home = like(card, parent);
  const next = home && like(focused, home);
  if (next && focused.localName === "input") next.value = focused.value;
  (next ?? home)?.focus({ preventScroll: true });
}
