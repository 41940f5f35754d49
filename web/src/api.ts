// The requests of the page, and the types of docs/users/browse-api.md. Every URL is relative, so
// the page works behind a path prefix.

import { decodeName, encodeName } from "./names";

export interface Repository {
  name: string;
  default_branch: string;
  is_empty: boolean;
  may_write: boolean;
  may_break_locks: boolean;
}

export interface Caller {
  identity: string;
  is_administrator: boolean;
  has_token: boolean;
  items: Repository[];
}

export interface Entry {
  type: "file" | "link" | "directory" | "submodule";
  mode: string;
  id: string;
  size: number | null;
}

export interface Person {
  name: string;
  email: string;
  unix_time: number;
}

export interface Commit {
  id: string;
  parents: string[];
  author: Person;
  committer: Person;
  message: string;
}

export interface Page<Item> {
  items: Item[];
  next_cursor: string | null;
}

export type Query = Record<string, string | number | null | undefined>;

// `status` is 0 if no response has arrived.
export class RequestError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

export function hasStatus(error: unknown, status: number): boolean {
  return error instanceof RequestError && error.status === status;
}

export function encodePath(path: string): string {
  return path.split("/").map(encodeName).join("/");
}

export function formatQuery(query: Query): string {
  const fields = Object.entries(query).filter(([, value]) => value);
  const text = fields.map(([name, value]) => `${name}=${encodeName(String(value))}`);
  return text.length > 0 ? `?${text.join("&")}` : "";
}

export function makeRepositoryUrl(repository: string, path: string, query: Query = {}): string {
  return `${encodeURIComponent(repository)}.git/${encodePath(path)}${formatQuery(query)}`;
}

export function makeRawUrl(repository: string, commitId: string, path: string): string {
  return makeRepositoryUrl(repository, `raw/${commitId}/${path}`);
}

// Throws RequestError for any status outside 2xx.
export async function sendRequest(url: string, options: RequestInit = {}): Promise<Response> {
  const response = await fetch(url, options).catch((error: unknown) => {
    throw options.signal?.aborted ? error : new RequestError(0, "The node did not answer.");
  });
  if (response.ok) {
    return response;
  }
  const isJson = response.headers.get("Content-Type")?.includes("json");
  const message: string = isJson ? (await response.json()).message : await response.text();
  throw new RequestError(response.status, message.trim());
}

// A FIELD that is not UTF-8 has its exact bytes in encoded_FIELD.
function restoreName(this: Record<string, unknown>, field: string, value: unknown): unknown {
  const encodedName = this[`encoded_${field}`];
  return typeof encodedName === "string" ? decodeName(encodedName) : value;
}

export async function fetchJson<Result>(url: string, options: RequestInit = {}): Promise<Result> {
  return JSON.parse(await (await sendRequest(url, options)).text(), restoreName);
}

export function postJson<Result>(url: string, body: unknown): Promise<Result> {
  const headers = { "Content-Type": "application/json" };
  return fetchJson(url, { method: "POST", headers, body: JSON.stringify(body) });
}
