// Renders the tokens of a Markdown file. HTML in it is dropped, and no outside image is loaded.

import type { marked } from "marked";
import { encodePath, makeRawUrl } from "../api";
import { type Child, createElement } from "../dom";
import type { ViewContext } from "../view_context";
import { parseInWorker } from "../worker/client";
import { unescapeHtml } from "../worker/messages";

const REPOSITORY_SCHEME = "repository:";

// Returns the path in the repository that a link in the file `basePath` names, if it names one.
function findLinkedPath(reference: string, basePath: string): string | null {
  try {
    const url = new URL(reference, `${REPOSITORY_SCHEME}/${encodePath(basePath)}`);
    const path = decodeURIComponent(url.pathname.slice(1));
    const isInside = url.protocol === REPOSITORY_SCHEME && !url.host;
    return isInside && !path.split("/").includes("..") ? path : null;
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
    const linkedPath = findLinkedPath(reference, path);
    if (linkedPath !== null) {
      return <a href={context.makeUrl("tree", linkedPath)}>{content}</a>;
    }
    return /^(https?|mailto):/i.test(reference) ? <a href={reference}>{content}</a> : content;
  };
  const renderRow = (tag: string, cells: marked.Tokens.TableCell[]) => (
    <tr>{cells.map((cell) => createElement(tag, null, renderTokens(cell.tokens)))}</tr>
  );
  const renderToken = (token: marked.Token): Child => {
    const content = "tokens" in token && token.tokens ? renderTokens(token.tokens) : null;
    switch (token.type) {
      case "heading":
        return createElement(`h${Math.min(token.depth + 1, 6)}`, null, content);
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
        return renderLink(token.href, content);
      case "image": {
        const imagePath = findLinkedPath(token.href, path);
        const url = imagePath && makeRawUrl(context.repository.name, commitId, imagePath);
        const label = unescapeHtml(token.text);
        return url ? <img loading="lazy" src={url} alt={label} /> : label;
      }
      case "text":
      case "escape":
        return content ?? unescapeHtml(token.text);
      default:
        return null;
    }
  };
  const renderTokens = (tokens: marked.Token[]): Child => tokens.map(renderToken);
  const tokens = await parseInWorker({ kind: "markdown", text }, context.signal);
  return <article class="markdown">{tokens ? renderTokens(tokens) : <pre>{text}</pre>}</article>;
}
