// The content of files: text with line numbers and highlighting, and images.

import { makeRawUrl, sendRequest } from "../api";
import { type Child, createElement, setChildren } from "../dom";
import { formatBytes, getFileName } from "../format";
import { replaceQuery } from "../routes";
import type { ViewContext } from "../view_context";
import { parseInWorker } from "../worker/client";

const MAX_TEXT_BYTES = 1 << 20;
const MAX_LINE_COUNT = 20_000;
const MAX_IMAGE_BYTES = 32 << 20;
// Git calls a file binary if it has a NUL among this many first bytes.
const BINARY_PROBE_BYTES = 8000;
const ENCODINGS_BY_BYTE_ORDER_MARK = new Map([
  [0xfffe, "utf-16le"],
  [0xfeff, "utf-16be"],
]);

// By file name or extension, where highlight.js does not know that as an alias.
const LANGUAGES = new Map([
  ["cmakelists.txt", "cmake"],
  ["csproj", "xml"],
  ["gd", "python"],
  ["hlsl", "glsl"],
  ["inl", "cpp"],
  ["proto", "protobuf"],
  ["shader", "glsl"],
  ["tres", "ini"],
  ["tscn", "ini"],
  ["tsx", "typescript"],
  ["uplugin", "json"],
  ["uproject", "json"],
  ["usf", "glsl"],
  ["ush", "glsl"],
]);

export interface FileText {
  lines: string[];
  isTruncated: boolean;
  // Git takes such a file for binary, so it has no blame.
  isUtf16: boolean;
}

export function isImagePath(path: string): boolean {
  return /\.(avif|bmp|gif|ico|jpe?g|png|svg|webp)$/i.test(path);
}

// Returns null for a binary file.
export async function fetchFileText(
  context: ViewContext,
  commitId: string,
  path: string,
  size: number,
): Promise<FileText | null> {
  const response = await sendRequest(makeRawUrl(context.repository.name, commitId, path), {
    headers: size > MAX_TEXT_BYTES ? { Range: `bytes=0-${MAX_TEXT_BYTES - 1}` } : {},
    signal: context.signal,
  });
  const bytes = new Uint8Array(await response.arrayBuffer());
  const encoding = ENCODINGS_BY_BYTE_ORDER_MARK.get(bytes[0] * 256 + bytes[1]);
  if (!encoding && bytes.subarray(0, BINARY_PROBE_BYTES).includes(0)) {
    return null;
  }
  const lines = new TextDecoder(encoding).decode(bytes).split(/\r?\n/);
  if (lines.at(-1) === "") {
    lines.pop();
  }
  const isTruncated = size > MAX_TEXT_BYTES || lines.length > MAX_LINE_COUNT;
  return { lines: lines.slice(0, MAX_LINE_COUNT), isTruncated, isUtf16: Boolean(encoding) };
}

// Each of `cells` holds one line of the file `path` as plain text, which stays if this fails.
export async function highlightCells(cells: HTMLElement[], path: string, signal: AbortSignal) {
  const name = getFileName(path).toLowerCase();
  const extension = name.slice(name.lastIndexOf(".") + 1);
  const language = LANGUAGES.get(name) ?? LANGUAGES.get(extension) ?? extension;
  const text = cells.map((cell) => cell.textContent).join("\n");
  const lines = await parseInWorker({ kind: "highlight", text, language }, signal);
  for (const [index, spans] of lines?.length === cells.length ? lines.entries() : []) {
    setChildren(
      cells[index],
      spans.map(([text, className]) => (className ? <span class={className}>{text}</span> : text)),
    );
  }
}

// Returns one row for each line. The query parameter "line" selects one.
export function renderLines(context: ViewContext, text: FileText): HTMLElement[] {
  const { view, path, query } = context.route;
  const selectLine = (number: number) => {
    document.querySelector(".line.selected")?.classList.remove("selected");
    rows[number - 1]?.classList.add("selected");
  };
  const cells = text.lines.map((line) => <code>{line}</code>);
  const rows = cells.map((cell, index) => {
    const handleClick = (event: Event) => {
      event.preventDefault();
      replaceQuery({ ...Object.fromEntries(query), line: index + 1 });
      selectLine(index + 1);
    };
    const url = context.makeUrl(view, path, { line: index + 1 });
    return (
      <div class="line">
        <a class="number" href={url} tabindex="-1" onClick={handleClick}>
          {index + 1}
        </a>
        {cell}
      </div>
    );
  });
  selectLine(Number(query.get("line")));
  highlightCells(cells, path, context.signal);
  return rows;
}

export function renderTruncationHint(text: FileText): Child {
  return (
    text.isTruncated && <p class="hint">This is the start of the file. Download it for the rest.</p>
  );
}

// An <img> runs no script, also not in SVG.
export function Picture({ url, size, label }: { url: string; size: number; label: string }) {
  const dimensions = <span />;
  const showDimensions = () => {
    dimensions.textContent = `${image.naturalWidth} × ${image.naturalHeight} · `;
  };
  const showFailure = () =>
    image.replaceWith(<p class="hint">This image cannot be shown. Download it.</p>);
  const image = (
    <img alt={label} onLoad={showDimensions} onError={showFailure} />
  ) as HTMLImageElement;
  if (size <= MAX_IMAGE_BYTES) {
    image.src = url;
  }
  return (
    <figure>
      {size <= MAX_IMAGE_BYTES ? image : <p class="hint">This image is too large. Download it.</p>}
      <figcaption>
        <strong>{label}</strong> {dimensions}
        {formatBytes(size)}
      </figcaption>
    </figure>
  );
}
