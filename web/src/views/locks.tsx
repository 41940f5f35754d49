import { type Page, makeRepositoryUrl, postJson } from "../api";
import { Avatar, Search, Time, renderPages, showDialog } from "../components/controls";
import { Icon } from "../components/icon";
import { Notice, describeError } from "../components/states";
import { type Child, createElement } from "../dom";
import { makeViewUrl, replaceQuery } from "../routes";
import { type ViewContext, shortenRefName } from "../view_context";

interface Lock {
  id: string;
  path: string;
  owner: string;
  unix_time: number;
  scope: string;
}

function confirmRelease(lock: Lock, isOwn: boolean): Promise<boolean> {
  const dialog = showDialog(isOwn ? "Release your lock?" : `Break the lock of ${lock.owner}?`, [
    <p>
      Anyone can then lock <code>{lock.path}</code>, and an edit of it that{" "}
      {isOwn ? "you have" : "its owner has"} not submitted may never land.
    </p>,
    <div class="actions">
      <button type="submit">Cancel</button>
      <button type="submit" class="danger" value="confirm">
        {isOwn ? "Release the lock" : "Break the lock"}
      </button>
    </div>,
  ]);
  return new Promise((resolve) => {
    dialog.addEventListener("close", () => resolve(dialog.returnValue === "confirm"));
  });
}

function renderReleaseButton(context: ViewContext, lock: Lock): Child {
  const { caller, repository } = context;
  const isOwn = lock.owner === caller.identity;
  const outcome = <output />;
  const releaseLock = async () => {
    if (await confirmRelease(lock, isOwn)) {
      try {
        const url = makeRepositoryUrl(repository.name, `info/lfs/locks/${lock.id}/unlock`);
        await postJson(url, { force: !isOwn });
        button.closest(".row")?.querySelector("a")?.focus();
        button.remove();
        outcome.className = "badge added";
        outcome.textContent = "Released";
      } catch (error) {
        outcome.className = "error";
        outcome.textContent = describeError(error);
      }
    }
  };
  const button = (
    <button type="button" onClick={releaseLock}>
      {isOwn ? "Release" : "Break"}
    </button>
  );
  return (isOwn ? repository.may_write : repository.may_break_locks) && [outcome, button];
}

function renderLock(context: ViewContext, lock: Lock) {
  const branch = shortenRefName(lock.scope || context.repository.default_branch);
  return (
    <div class="row lock">
      <Icon name="lock" />
      <span class="grow">
        <a class="plain" data-row href={context.makeUrlAt(branch, "tree", lock.path)}>
          {lock.path}
        </a>{" "}
        {lock.scope && <span class="badge">{branch}</span>}
      </span>
      <span class="person">
        <Avatar name={lock.owner} />
        {lock.owner}
      </span>
      <Time unixTime={lock.unix_time} />
      <span class="action">{renderReleaseButton(context, lock)}</span>
    </div>
  );
}

export async function renderLocks(context: ViewContext): Promise<Child> {
  const isOwnOnly = context.route.query.has("mine");
  const owner = isOwnOnly ? context.caller.identity : "";
  const search = (query: string, signal: AbortSignal) => {
    replaceQuery({ mine: Number(isOwnOnly), q: query });
    const title = query ? "No lock matches" : isOwnOnly ? "You hold no lock" : "No file is locked";
    return renderPages({
      signal,
      class: "card",
      fetchPage: (cursor) => context.fetch<Page<Lock>>("locks", { query, owner, cursor }, signal),
      renderItem: (lock) => renderLock(context, lock),
      emptyContent: (
        <Notice icon="lock" title={title}>
          <p>
            In a workspace, <code>weir lock PATH</code> keeps others from changing a file.
          </p>
        </Notice>
      ),
    });
  };
  const text = context.route.query.get("q") ?? "";
  return (
    <Search label="Path or owner" text={text} signal={context.signal} search={search}>
      <nav class="segments" aria-label="Owner">
        {[false, true].map((isMine) => (
          <a
            href={makeViewUrl(context.repository.name, "locks", "", "", { mine: Number(isMine) })}
            aria-current={isMine === isOwnOnly && "page"}
          >
            {isMine ? "Mine" : "All"}
          </a>
        ))}
      </nav>
    </Search>
  );
}
