// The administrators' view. It polls the status, and derives rates from its counters.

import { fetchJson } from "../api";
import { Avatar } from "../components/controls";
import { Plot, loadPlotLibrary } from "../components/plot";
import { describeError } from "../components/states";
import { type Child, createElement, setChildren } from "../dom";
import { formatAge, formatBytes } from "../format";

const POLL_INTERVAL_MS = 2000;
const IDENTITY_COUNT = 8;

interface Activity {
  sync_count: number;
  client_bytes: number;
  admitted_transfer_count: number;
  queued_transfer_count: number;
  top_identities: { identity: string; sent_bytes: number }[];
}

// An unreachable node, or one of an older release, lacks the optional fields.
interface NodeStatus {
  name: string;
  role: string;
  url: string;
  state: "ready" | "not_ready" | "unreachable";
  problem: string;
  version?: string;
  is_leader?: boolean;
  lag_entries?: number;
  missing_bytes?: number;
  disk_capacity_bytes?: number;
  disk_available_bytes?: number;
  object_store_problem?: string;
  collection_problem?: string;
  saturation_problem?: string;
  site_traffic?: Record<string, { host_bytes: number }>;
  activity?: Activity;
}

interface ClusterStatus {
  nodes: NodeStatus[];
  sites: {
    name: string;
    networks: string[];
    peers: boolean;
    node_bytes: number;
    host_bytes: number;
  }[];
  last_backup_unix_time: number | null;
}

function sum(values: number[]): number {
  return values.reduce((total, value) => total + value, 0);
}

// Only the nodes that have answered twice count, and a restart resets a node's counters.
function sumIncreases(
  previous: ClusterStatus,
  current: ClusterStatus,
  readCounter: (node: NodeStatus) => number | undefined,
): number {
  const previousValues = new Map(previous.nodes.map((node) => [node.name, readCounter(node)]));
  return sum(
    current.nodes.map((node) => {
      const value = readCounter(node) ?? 0;
      return Math.max(value - (previousValues.get(node.name) ?? value), 0);
    }),
  );
}

function readHostBytes(node: NodeStatus): number | undefined {
  return node.site_traffic && sum(Object.values(node.site_traffic).map((site) => site.host_bytes));
}

function renderTable(title: Child, headings: string[], rows: Child[][], emptyText: Child = null) {
  return (
    <section class="card">
      <h2 class="card-header">{title}</h2>
      {rows.length === 0 ? (
        <p class="hint">{emptyText}</p>
      ) : (
        <table class="status">
          <tr>
            {headings.map((heading) => (
              <th>{heading}</th>
            ))}
          </tr>
          {rows.map((cells) => (
            <tr>
              {cells.map((cell) => (
                <td>{cell}</td>
              ))}
            </tr>
          ))}
        </table>
      )}
    </section>
  );
}

function listNodeCells(node: NodeStatus): Child[] {
  const { disk_capacity_bytes: capacity, disk_available_bytes: available = 0 } = node;
  const stateClass = { ready: "added", not_ready: "modified", unreachable: "removed" }[node.state];
  return [
    <strong title={node.url}>{node.name}</strong>,
    node.is_leader ? `${node.role}, leader` : node.role,
    <span class={`badge ${stateClass}`}>{node.state.replace("_", " ")}</span>,
    node.version,
    node.lag_entries,
    node.missing_bytes !== undefined && formatBytes(node.missing_bytes),
    capacity !== undefined && [
      <meter aria-label="Used" max={capacity} high={capacity * 0.9} value={capacity - available} />,
      `${formatBytes(available)} free`,
    ],
  ];
}

function renderProblems(node: NodeStatus): Child {
  return [node.problem, node.object_store_problem, node.collection_problem, node.saturation_problem]
    .filter(Boolean)
    .map((problem) => (
      <p class="banner">
        <strong>{node.name}:</strong> {problem}
      </p>
    ));
}

function listIdentityRows(nodes: NodeStatus[]): Child[][] {
  const totals = new Map<string, number>();
  for (const usage of nodes.flatMap((node) => node.activity?.top_identities ?? [])) {
    totals.set(usage.identity, (totals.get(usage.identity) ?? 0) + usage.sent_bytes);
  }
  const ranking = [...totals].sort((left, right) => right[1] - left[1]).slice(0, IDENTITY_COUNT);
  return ranking.map(([identity, byteCount]) => [
    <span class="person">
      <Avatar name={identity} />
      {identity}
    </span>,
    [<meter aria-hidden="true" max={ranking[0][1]} value={byteCount} />, formatBytes(byteCount)],
  ]);
}

function renderStatus(status: ClusterStatus): Child {
  const backupTime = status.last_backup_unix_time;
  return [
    status.nodes.map(renderProblems),
    renderTable(
      [
        <span class="grow">Nodes</span>,
        <span class="muted">
          {backupTime ? `Last backup ${formatAge(backupTime)}` : "No backup"}
        </span>,
      ],
      ["Name", "Role", "State", "Version", "Lag in entries", "Missing", "Disk"],
      [...status.nodes]
        .sort((left, right) => right.role.localeCompare(left.role))
        .map(listNodeCells),
    ),
    <div class="columns">
      {renderTable(
        "Sites",
        ["Name", "Networks", "From nodes", "From hosts"],
        status.sites.map((site) => [
          <strong>{site.name}</strong>,
          site.networks.join(", "),
          formatBytes(site.node_bytes),
          site.peers ? formatBytes(site.host_bytes) : "off",
        ]),
        ["Add an office or a data centre with ", <code>weir admin site add</code>, "."],
      )}
      {renderTable(
        "Most traffic in the last 10 minutes",
        ["Identity", "From nodes"],
        listIdentityRows(status.nodes),
        "No client has read a repository.",
      )}
    </div>,
  ];
}

export async function renderCluster(signal: AbortSignal): Promise<Child> {
  const fetchStatus = () => fetchJson<ClusterStatus>("admin/v1/status", { signal });
  let [previous] = await Promise.all([fetchStatus(), loadPlotLibrary()]);
  let previousTime = Date.now();
  const formatNumber = (value: number) => value.toLocaleString("en", { maximumFractionDigits: 1 });
  const formatRate = (value: number) => `${formatBytes(value)}/s`;
  const syncPlot = new Plot("Syncs", ["start each second"], formatNumber, signal);
  const queuePlot = new Plot("Transfers", ["running", "waiting"], formatNumber, signal);
  const bytePlot = new Plot("Bytes to clients", ["from nodes", "from hosts"], formatRate, signal);
  const alert = <p class="banner" role="alert" />;
  const tables = <div>{renderStatus(previous)}</div>;

  const showStatus = (status: ClusterStatus) => {
    const time = Date.now();
    const getRate = (readCounter: (node: NodeStatus) => number | undefined) =>
      (sumIncreases(previous, status, readCounter) * 1000) / (time - previousTime);
    const activities = status.nodes.flatMap((node) => node.activity ?? []);
    syncPlot.addPoint(time, [getRate((node) => node.activity?.sync_count)]);
    queuePlot.addPoint(time, [
      sum(activities.map((activity) => activity.admitted_transfer_count)),
      sum(activities.map((activity) => activity.queued_transfer_count)),
    ]);
    bytePlot.addPoint(time, [
      getRate((node) => node.activity?.client_bytes),
      getRate(readHostBytes),
    ]);
    setChildren(tables, renderStatus(status));
    [previous, previousTime] = [status, time];
  };
  const pollStatus = async () => {
    try {
      // Each poll reaches every node, so a tab in the background makes none.
      if (!document.hidden) {
        showStatus(await fetchStatus());
        alert.textContent = "";
      }
    } catch (error) {
      const age = formatAge(previousTime / 1000);
      alert.textContent = `Last updated ${age}. Reload the page, or open another node. ${describeError(error)}`;
    }
    if (!signal.aborted) {
      setTimeout(pollStatus, POLL_INTERVAL_MS);
    }
  };
  setTimeout(pollStatus, POLL_INTERVAL_MS / 2);
  const plots = [syncPlot, queuePlot, bytePlot].map((plot) => plot.element);
  return [alert, <div class="columns">{plots}</div>, tables];
}
