// A line plot of the last minutes, drawn by Chart.js.

import type { Chart as ChartClass } from "chart.js";
import { RequestError } from "../api";
import { createElement } from "../dom";

declare const Chart: typeof ChartClass;

const MIN_DURATION_MS = 60_000;
const MAX_DURATION_MS = 600_000;
const SERIES_COLORS = ["--accent", "--amber"];

export function loadPlotLibrary(): Promise<unknown> {
  return new Promise((resolve, reject) => {
    if (typeof Chart !== "undefined") {
      return resolve(undefined);
    }
    const fail = () => reject(new RequestError(0, "The plot library did not load."));
    document.head.append(<script src="web/assets/chart.min.js" onLoad={resolve} onError={fail} />);
  });
}

// A canvas cannot use a CSS variable, and the theme may change.
function resolveColor(variable: string): string {
  const probe = document.body.appendChild(<span hidden />);
  probe.style.color = `var(${variable})`;
  const { color } = getComputedStyle(probe);
  probe.remove();
  return color;
}

export class Plot {
  readonly element: HTMLElement;
  private readonly chart: ChartClass<"line", { x: number; y: number }[]>;
  private readonly legendValues: HTMLElement[];

  // Requires loadPlotLibrary().
  constructor(
    title: string,
    seriesLabels: string[],
    private readonly formatValue: (value: number) => string,
    signal: AbortSignal,
  ) {
    const canvas = (<canvas role="img" aria-label={title} />) as HTMLCanvasElement;
    this.legendValues = seriesLabels.map(() => <strong>…</strong>);
    this.element = (
      <section class="card plot">
        <h2>{title}</h2>
        <div class="legend">
          {seriesLabels.map((label, index) => (
            <span>
              {this.legendValues[index]} {label}
            </span>
          ))}
        </div>
        <div class="canvas">{canvas}</div>
      </section>
    );
    const formatTime = (time: number | string) => new Date(time).toLocaleTimeString("en-GB");
    const color = () => resolveColor("--muted");
    this.chart = new Chart(canvas, {
      type: "line",
      data: {
        datasets: seriesLabels.map((label, index) => ({
          label,
          data: [] as { x: number; y: number }[],
          borderColor: () => resolveColor(SERIES_COLORS[index]),
          borderDash: index > 0 ? [5, 3] : [],
          borderWidth: 2,
          pointRadius: 0,
          pointBorderColor: "transparent",
        })),
      },
      options: {
        animation: false,
        maintainAspectRatio: false,
        interaction: { mode: "index", intersect: false },
        scales: {
          x: {
            type: "linear",
            grid: { display: false, drawBorder: false },
            ticks: { color, callback: formatTime, count: 3, maxRotation: 0, align: "inner" },
          },
          y: {
            min: 0,
            // Powers of two are round numbers of bytes too.
            afterDataLimits: (axis) => {
              axis.max = 2 ** Math.ceil(Math.log2(Math.max(axis.max, 2)));
            },
            grid: { color: () => resolveColor("--border"), drawBorder: false },
            ticks: {
              color,
              callback: (y) => formatValue(Number(y)),
              count: 3,
            },
          },
        },
        plugins: {
          legend: { display: false },
          tooltip: {
            displayColors: false,
            callbacks: {
              title: (items) => formatTime(items[0].parsed.x),
              label: (item) => `${formatValue(item.parsed.y)} ${item.dataset.label}`,
            },
          },
        },
      },
    });
    signal.addEventListener("abort", () => this.chart.destroy());
  }

  addPoint(time: number, values: number[]): void {
    const { datasets } = this.chart.data;
    for (const [index, dataset] of datasets.entries()) {
      dataset.data = dataset.data.filter((point) => point.x >= time - MAX_DURATION_MS);
      dataset.data.push({ x: time, y: values[index] });
      this.legendValues[index].textContent = this.formatValue(values[index]);
    }
    const min = Math.min(datasets[0].data[0].x, time - MIN_DURATION_MS);
    Object.assign(this.chart.options.scales?.x ?? {}, { min, max: time });
    this.chart.update();
  }
}
