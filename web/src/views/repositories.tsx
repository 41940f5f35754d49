import type { Caller, Repository } from "../api";
import { Icon } from "../components/icon";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { makeViewUrl } from "../routes";
import { shortenRefName } from "../view_context";

function renderRepository(repository: Repository) {
  const right = repository.may_break_locks ? "Maintain" : repository.may_write ? "Write" : "Read";
  return (
    <a class="row tall" data-row href={makeViewUrl(repository.name, "tree")}>
      <Icon name="repository" />
      <strong class="grow">{repository.name}</strong>
      <span class="muted">
        {repository.is_empty ? "Empty" : shortenRefName(repository.default_branch)}
      </span>
      <span class="badge">{right}</span>
    </a>
  );
}

export function renderRepositories(caller: Caller): Child {
  const emptyNotice = (
    <Notice icon="repository" title="No repository is open to you">
      {caller.is_administrator ? (
        <p>
          Create one with <code>weir admin repo create NAME</code>.
        </p>
      ) : (
        <p>Ask an administrator to add {caller.identity} to a group that may read one.</p>
      )}
    </Notice>
  );
  return [
    <h1 class="title">Repositories</h1>,
    <div class="card">
      {caller.items.length > 0 ? caller.items.map(renderRepository) : emptyNotice}
    </div>,
  ];
}
