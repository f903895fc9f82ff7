// Pages are built as elements, never from HTML, so nothing that a host says can become markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value || value === 0) set(element, name, value);
  }
  element.append(...children.flat(Infinity).filter(child => child || child === 0));
  return element;
}

// The content security policy refuses a style attribute, but allows the same through cssText.
function set(element, name, value) {
  if (name === 'style') element.style.cssText = value;
  else element.setAttribute(name, value);
}

export const h = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

// show changes only what differs, so that focus, selection and tooltips outlive a refresh.
export function show(parent, wanted) {
  const present = [...parent.childNodes];
  present.slice(wanted.length).forEach(node => node.remove());
  wanted.forEach((node, i) => {
    const old = present[i];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName || old.nodeType === Node.TEXT_NODE) old.isEqualNode(node) || old.replaceWith(node);
    else if (!old.isEqualNode(node)) {
      for (const {name} of [...old.attributes]) node.hasAttribute(name) || old.removeAttribute(name);
      for (const {name, value} of node.attributes) old.getAttribute(name) === value || set(old, name, value);
      show(old, [...node.childNodes]);
    }
  });
}
