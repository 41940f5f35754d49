import type { Caller, Commit, Page, Query, Repository } from "./api";
import { fetchJson, hasStatus, makeRepositoryUrl } from "./api";
import { isCommitId } from "./format";
import { type Route, makeViewUrl } from "./routes";

// What a view of one repository needs. `signal` aborts its requests when the user leaves it.
export class ViewContext {
  readonly revision: string;

  constructor(
    readonly caller: Caller,
    readonly repository: Repository,
    readonly route: Route,
    readonly signal: AbortSignal,
  ) {
    this.revision = route.revision || shortenRefName(repository.default_branch);
  }

  // `endpoint` is below /NAME.git/browse/v1/.
  fetch<Result>(endpoint: string, query: Query = {}, signal = this.signal): Promise<Result> {
    const url = makeRepositoryUrl(this.repository.name, `browse/v1/${endpoint}`, query);
    return fetchJson(url, { signal });
  }

  // A view resolves its revision once, and names it by id from then on, since a branch may move.
  async fetchCommit(): Promise<Commit> {
    const fetchFirstCommit = async (name: string) =>
      (await this.fetch<Page<Commit>>(`commits/${name}`, { limit: 1 })).items[0];
    if (isCommitId(this.revision)) {
      return fetchFirstCommit(this.revision);
    }
    // By Git's rules, a tag would hide the branch of the same name.
    return fetchFirstCommit(`refs/heads/${this.revision}`).catch((error: unknown) =>
      hasStatus(error, 404) ? fetchFirstCommit(this.revision) : Promise.reject(error),
    );
  }

  makeUrl(view: string, path = "", query: Query = {}): string {
    return makeViewUrl(this.repository.name, view, this.revision, path, query);
  }

  makeUrlAt(revision: string, view: string, path = "", query: Query = {}): string {
    return makeViewUrl(this.repository.name, view, revision, path, query);
  }
}

// A tag keeps its prefix, since a branch may have the same name.
export function shortenRefName(name: string): string {
  return name.replace(/^refs\/(heads\/)?/, "");
}
