// Renders the tokens of a Markdown file. HTML in it is dropped, and no outside image is loaded.

import type { marked } from "marked";
import { encodePath, makeRawUrl } from "../api";
import { type Child, createElement } from "../dom";
import { decodeName } from "../names";
import type { ViewContext } from "../view_context";
import { parseInWorker } from "../worker/client";
import { unescapeHtml } from "../worker/messages";

const REPOSITORY_SCHEME = "repository:";

// The most common of HTML's named character references.
const CHARACTERS_BY_NAME = new Map(
  `amp:& lt:< gt:> quot:" apos:' nbsp:\u00a0 copy:© reg:® trade:™ mdash:— ndash:– hellip:… middot:·
   bull:• times:× deg:° larr:← rarr:→ laquo:« raquo:» lsquo:‘ rsquo:’ ldquo:“ rdquo:”`
    .split(/[ \n]+/)
    .map((pair) => pair.split(":") as [string, string]),
);

function decodeCharacterReferences(text: string): string {
  return text.replace(/&(#\d+|#x[\da-f]+|\w+);/gi, (reference, name: string) => {
    const code = name.startsWith("#") ? Number(`0${name.slice(1)}`) : 0;
    const isScalar = code > 0 && code <= 0x10ffff && (code < 0xd800 || code > 0xdfff);
    return isScalar ? String.fromCodePoint(code) : (CHARACTERS_BY_NAME.get(name) ?? reference);
  });
}

// Returns the fragment by which links name a heading, as on GitHub and GitLab.
function makeHeadingName(text: string): string {
  return text
    .toLowerCase()
    .replace(/[^\p{L}\p{N} _-]/gu, "")
    .replaceAll(" ", "-");
}

// Returns what a link in the file `basePath` names in the repository, if it names a path there.
function findLinkTarget(reference: string, basePath: string) {
  try {
    const url = new URL(reference, `${REPOSITORY_SCHEME}/${encodePath(basePath)}`);
    const path = decodeName(url.pathname.slice(1));
    const isInside = url.protocol === REPOSITORY_SCHEME && !url.host;
    const fragment = decodeName(url.hash.slice(1));
    return isInside && !path.split("/").includes("..") ? { path, fragment } : null;
  } catch {
    return null;
  }
}

export async function renderMarkdown(
  context: ViewContext,
  commitId: string,
  path: string,
  text: string,
): Promise<Child> {
  const renderLink = (reference: string, content: Child): Child => {
    const target = findLinkTarget(reference, path);
    if (target) {
      const line = /^L(\d+)/.exec(target.fragment)?.[1];
      const query = line ? { line } : { heading: target.fragment.toLowerCase() };
      return <a href={context.makeUrl("tree", target.path, query)}>{content}</a>;
    }
    return /^(https?|mailto):/i.test(reference) ? <a href={reference}>{content}</a> : content;
  };
  const renderRow = (tag: string, cells: marked.Tokens.TableCell[]) => (
    <tr>{cells.map((cell) => createElement(tag, null, renderTokens(cell.tokens)))}</tr>
  );
  const renderToken = (token: marked.Token): Child => {
    const content = "tokens" in token && token.tokens ? renderTokens(token.tokens) : null;
    switch (token.type) {
      case "heading": {
        const heading = createElement(`h${Math.min(token.depth + 1, 6)}`, null, content);
        if (makeHeadingName(heading.textContent ?? "") === context.route.query.get("heading")) {
          (heading as Element).className = "selected";
        }
        return heading;
      }
      case "html":
        return /^<br *\/?>$/i.test(token.text) && <br />;
      case "paragraph":
        return <p>{content}</p>;
      case "blockquote":
      case "strong":
      case "em":
      case "del":
      case "br":
      case "hr":
        return createElement(token.type, null, content);
      case "code":
        return <pre>{token.text}</pre>;
      case "codespan":
        return <code>{unescapeHtml(token.text)}</code>;
      case "list":
        return createElement(
          token.ordered ? "ol" : "ul",
          { start: token.ordered && token.start },
          token.items.map((item) => (
            <li>
              {item.task && (item.checked ? "☑ " : "☐ ")}
              {renderTokens(item.tokens)}
            </li>
          )),
        );
      case "table":
        return (
          <table>
            {renderRow("th", token.header)}
            {token.rows.map((cells) => renderRow("td", cells))}
          </table>
        );
      case "link":
        return renderLink(decodeCharacterReferences(token.href), content);
      case "image": {
        const imagePath = findLinkTarget(token.href, path)?.path;
        const url = imagePath && makeRawUrl(context.repository.name, commitId, imagePath);
        const label = decodeCharacterReferences(token.text);
        return url ? <img loading="lazy" src={url} alt={label} /> : label;
      }
      case "text":
      case "escape":
        return content ?? decodeCharacterReferences(token.text);
      default:
        return null;
    }
  };
  const renderTokens = (tokens: marked.Token[]): Child => tokens.map(renderToken);
  const tokens = await parseInWorker({ kind: "markdown", text }, context.signal);
  return <article class="markdown">{tokens ? renderTokens(tokens) : <pre>{text}</pre>}</article>;
}
