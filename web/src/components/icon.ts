// Outlines on a grid of 16 by 16.
const PATHS = {
  branch:
    "M4.5 5v6M11.5 7c0 3-7 1-7 4M4.5 2a1.5 1.5 0 100 3 1.5 1.5 0 000-3M4.5 11a1.5 1.5 0 100 3 1.5 1.5 0 000-3M11.5 4a1.5 1.5 0 100 3 1.5 1.5 0 000-3",
  check: "M3 8.5l3.5 3.5L13 4.5",
  clock: "M8 1.75a6.25 6.25 0 100 12.5 6.25 6.25 0 000-12.5M8 4.5V8l2.5 1.5",
  commit: "M1 8h4M11 8h4M8 5a3 3 0 100 6 3 3 0 000-6",
  copy: "M5.5 5.5h8v8h-8zM10.5 3V2.5h-8v8H3",
  directory: "M1.75 3h4.5l1.5 2h6.5v8H1.75z",
  download: "M8 2v8M4.5 7L8 10.5 11.5 7M2.5 13.5h11",
  file: "M3.5 1.75h5.5l3.5 3.5v9h-9zM9 1.75v3.5h3.5",
  link: "M3.5 1.75h5.5l3.5 3.5v9h-9zM6 11.5c0-2 1-3 4-3M8.5 7L10 8.5 8.5 10",
  lock: "M3.5 7h9v7h-9zM5.5 7V4.5a2.5 2.5 0 015 0V7",
  repository: "M3 12.5V3a1.5 1.5 0 011.5-1.5H13V11H4.5a1.5 1.5 0 000 3H13M6 4.5h4",
  search: "M7 2a5 5 0 100 10A5 5 0 007 2M10.75 10.75L14 14",
  server: "M2 2.5h12V7H2zM2 9h12v4.5H2zM4.5 4.75h.5M4.5 11.25h.5",
  submodule: "M1.75 3h4.5l1.5 2h6.5v8H1.75zM5.5 9h5M8.5 7l2 2-2 2",
  tag: "M2 2h5.5l6.5 6.5L8.5 14 2 7.5zM5 5h.25",
  theme: "M13.5 9.5A5.75 5.75 0 016.5 2.5a5.75 5.75 0 107 7",
  warning: "M8 2l6.5 11.5h-13zM8 6.5v3M8 11.5v.01",
};
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export type IconName = keyof typeof PATHS;

export function Icon({ name }: { name: IconName }): HTMLElement {
  const icon = document.createElement("span");
  icon.className = `icon icon-${name}`;
  icon.ariaHidden = "true";
  const svg = icon.appendChild(document.createElementNS(SVG_NAMESPACE, "svg"));
  svg.setAttribute("viewBox", "0 0 16 16");
  svg.appendChild(document.createElementNS(SVG_NAMESPACE, "path")).setAttribute("d", PATHS[name]);
  return icon;
}
