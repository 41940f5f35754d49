import { type Entry, fetchJson, makeRawUrl, makeRepositoryUrl } from "../api";
import {
  Picture,
  fetchFileText,
  isImagePath,
  renderLines,
  renderTruncationHint,
} from "../components/file_content";
import { Icon } from "../components/icon";
import { renderMarkdown } from "../components/markdown";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { formatBytes, formatCount, getFileName } from "../format";
import type { ViewContext } from "../view_context";

interface LfsLockList {
  locks: { owner: { name: string } }[];
}

// It stays hidden unless the file is locked on the context's branch.
function LockBadge({ context }: { context: ViewContext }) {
  const { repository, revision, route, signal } = context;
  const badge = <span class="badge modified" hidden />;
  const query = { path: route.path, refspec: `refs/heads/${revision}` };
  const url = makeRepositoryUrl(repository.name, "info/lfs/locks", query);
  const showOwner = ({ locks }: LfsLockList) => {
    badge.textContent = `Locked by ${locks[0]?.owner.name}`;
    badge.hidden = locks.length === 0;
  };
  fetchJson<LfsLockList>(url, { signal }).then(showOwner, () => undefined);
  return badge;
}

// The frame of a file's content, with `tabs` for its other forms.
export function FileCard(props: {
  context: ViewContext;
  commitId: string;
  facts: string[];
  tabs: Child;
  children?: Child;
}) {
  const { repository, route } = props.context;
  const url = makeRawUrl(repository.name, props.commitId, route.path);
  return (
    <div class="card">
      <div class="card-header">
        <nav class="segments" aria-label="Form">
          {props.tabs}
        </nav>
        <span class="grow muted">{props.facts.join(" · ")}</span>
        <LockBadge context={props.context} />
        <a class="button" href={url}>
          Raw
        </a>
        <a class="button" href={url} download={getFileName(route.path)} data-shortcut="d">
          <Icon name="download" />
          Download
        </a>
      </div>
      {props.children}
    </div>
  );
}

export function renderFileTabs(context: ViewContext, currentLabel: string, hasBlame = true): Child {
  const { path } = context.route;
  const hasPreview = /\.(md|svg)$/i.test(path);
  const urls = {
    Preview: hasPreview && context.makeUrl("tree", path),
    Text: context.makeUrl("tree", path, { text: Number(hasPreview) }),
    Blame: hasBlame && context.makeUrl("blame", path),
  };
  return Object.entries(urls).map(
    ([label, url]) =>
      url && (
        <a
          href={url}
          aria-current={label === currentLabel && "page"}
          data-shortcut={label === "Blame" && "b"}
        >
          {label}
        </a>
      ),
  );
}

export async function renderFile(context: ViewContext, commitId: string, entry: Entry) {
  const { path, query } = context.route;
  const size = entry.size ?? 0;
  const facts = [formatBytes(size)];
  facts.push(...(entry.type === "link" ? ["symbolic link"] : []));
  facts.push(...(entry.mode === "100755" ? ["executable"] : []));
  const renderCard = (tabs: Child, content: Child) => (
    <FileCard context={context} commitId={commitId} facts={facts} tabs={tabs}>
      {content}
    </FileCard>
  );
  const allowsPreview = entry.type === "file" && !query.has("text") && !query.has("line");
  if (allowsPreview && isImagePath(path)) {
    const url = makeRawUrl(context.repository.name, commitId, path);
    return renderCard(
      /\.svg$/i.test(path) && renderFileTabs(context, "Preview"),
      <div class="pictures">
        <Picture url={url} size={size} label={getFileName(path)} />
      </div>,
    );
  }
  const text = await fetchFileText(context, commitId, path, size);
  if (text === null || text.lines.length === 0) {
    return renderCard(
      null,
      <Notice icon="file" title={text ? "This file is empty" : "This file is binary"}>
        {!text && <p>Download it, and open it in its own program.</p>}
      </Notice>,
    );
  }
  if (!text.isTruncated) {
    facts.unshift(formatCount(text.lines.length, "line"));
  }
  const isPreview = allowsPreview && /\.md$/i.test(path);
  return renderCard(renderFileTabs(context, isPreview ? "Preview" : "Text", !text.isUtf16), [
    isPreview ? (
      await renderMarkdown(context, commitId, path, text.lines.join("\n"))
    ) : (
      <div class="code">{renderLines(context, text)}</div>
    ),
    renderTruncationHint(text),
  ]);
}
