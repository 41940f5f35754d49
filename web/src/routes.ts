// The URL of a view is #/REPOSITORY/VIEW/REVISION/PATH?QUERY. A slash in REVISION is encoded.

import { type Query, encodePath, formatQuery } from "./api";
import { decodeName, encodeName } from "./names";

export const CLUSTER_URL = "#/-/cluster";

export interface Route {
  repository: string;
  view: string;
  revision: string;
  path: string;
  query: URLSearchParams;
}

// Throws URIError for the segments . and ...
export function parseRoute(hash: string): Route {
  const [location, ...queryParts] = hash.replace(/^#\/?/, "").split("?");
  const segments = location.split("/").filter(Boolean).map(decodeName);
  const [repository = "", view = "tree", revision = "", ...pathSegments] = segments;
  const path = pathSegments.join("/");
  // fetch() would resolve such a segment, and so request another route with the user's cookie.
  if (segments.some((segment) => /(^|\/)\.\.?(\/|$)/.test(segment))) {
    throw new URIError("A path may not contain the segments . and ..");
  }
  return { repository, view, revision, path, query: new URLSearchParams(queryParts.join("?")) };
}

export function makeViewUrl(
  repository: string,
  view: string,
  revision = "",
  path = "",
  query: Query = {},
): string {
  const segments = [repository, view, revision].map(encodeName);
  return `#/${[...segments, encodePath(path)].filter(Boolean).join("/")}${formatQuery(query)}`;
}

// Changes the query of the current URL, without a new history entry and without a new view.
export function replaceQuery(query: Query): void {
  history.replaceState(null, "", location.hash.split("?")[0] + formatQuery(query));
}
