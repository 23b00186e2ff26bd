// Data from the cluster enters the document only as text nodes and attribute values.
const maxListLength = 5;
export const missing = "–";

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// updateChildren changes only what differs, so that the selection and the focus survive.
export function updateChildren(parent, children) {
  children.forEach((next, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(next);
    else if (current.nodeName !== next.nodeName) current.replaceWith(next);
    else if (next instanceof Element) {
      for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of next.attributes) current.setAttribute(name, value);
      updateChildren(current, [...next.childNodes]);
    } else if (current.data !== next.data) current.data = next.data;
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export const computeSum = (numbers) => numbers.reduce((sum, number) => sum + number, 0);
export const formatNumber = (number) => Math.round(number).toLocaleString("en");
export const formatDuration = (milliseconds) => `${milliseconds < 10 ? Number(milliseconds.toPrecision(2)) : formatNumber(milliseconds)} ms`;

export function shortenList(texts) {
  return texts.length > maxListLength ? [...texts.slice(0, maxListLength), `and ${texts.length - maxListLength} more`] : texts;
}

export function showText(id, className, text) {
  updateChildren(Object.assign(document.getElementById(id), { className }), [new Text(text)]);
}

export function formatBucket(index, bounds) {
  if (index < 0) return missing;
  return index < bounds.length ? `≤ ${formatDuration(bounds[index])}` : `> ${formatDuration(bounds.at(-1))}`;
}

export function formatPeriod(milliseconds) {
  const seconds = Math.round(milliseconds / 1000), minutes = Math.floor(seconds / 60);
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return minutes ? `${minutes} min ${seconds % 60} s` : `${seconds} s`;
}

export const formatTime = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");

// createSiteButton returns a button that limits the charts and the faults to the site.
export const createSiteButton = (name) => Object.assign(createElement("button", "site", name), { value: name, title: "Show the history of this site" });
