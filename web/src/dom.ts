// JSX that builds DOM nodes. A string always becomes a text node, and no code of the page parses
// HTML, so users' content cannot become markup.

import { escapeText } from "./names";

export type Child = Node | string | number | false | null | undefined | Child[];

type Attributes = {
  [name: `on${string}`]: ((event: Event) => void) | undefined;
  [name: string]: unknown;
};

declare global {
  namespace JSX {
    type Element = HTMLElement;
    type IntrinsicElements = Record<keyof HTMLElementTagNameMap, Attributes>;
    interface ElementChildrenAttribute {
      children: unknown;
    }
  }
}

export function appendChild(parent: ParentNode, child: Child): void {
  if (Array.isArray(child)) {
    for (const item of child) {
      appendChild(parent, item);
    }
  } else if (child !== false && child !== null && child !== undefined) {
    parent.append(child instanceof Node ? child : escapeText(String(child)));
  }
}

export function setChildren(parent: ParentNode, child: Child): void {
  parent.replaceChildren();
  appendChild(parent, child);
}

export function Fragment({ children }: { children?: Child }): DocumentFragment {
  const fragment = document.createDocumentFragment();
  appendChild(fragment, children);
  return fragment;
}

export function createElement(
  tag: string | ((attributes: Attributes) => Node),
  attributes: Attributes | null,
  ...children: Child[]
): Node {
  if (typeof tag === "function") {
    return tag({ ...attributes, children });
  }
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (typeof value === "function") {
      element.addEventListener(name.slice("on".length).toLowerCase(), value as EventListener);
    } else if (value !== false && value !== null && value !== undefined) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
  appendChild(element, children);
  return element;
}
