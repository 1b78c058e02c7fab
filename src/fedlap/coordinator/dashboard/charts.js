// Line charts over rounds, as SVG.

const COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#d55e00", "#56b4e9", "#888888"];
const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [560, 190, 44, 14, 8, 20];

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Returns about five round values that span [minimum, maximum].
function computeTicks(minimum, maximum, smallestStep) {
  const roughStep = (maximum - minimum || 1) / 4;
  const power = 10 ** Math.floor(Math.log10(roughStep));
  const step = Math.max(power * [1, 2, 5, 10].find((factor) => factor * power >= roughStep), smallestStep);
  const first = Math.floor(minimum / step);
  const length = Math.max(Math.ceil(maximum / step) - first, 1) + 1;
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(10)));
}

// `series` maps a label to [round, value] pairs. A null value is omitted. The x axis ends at `lastRound`.
// The series `scatterLabel` is drawn as unconnected points.
export function drawChart(container, series, lastRound, { startsAtZero = true, scatterLabel = null } = {}) {
  const lines = Object.entries(series)
    .map(([label, pairs]) => [label, pairs.filter(([, value]) => value !== null)])
    .filter(([, pairs]) => pairs.length);
  if (!lines.length) return container.replaceChildren("No data yet.");
  const values = lines.flatMap(([, pairs]) => pairs.map(([, value]) => value));
  const xTicks = computeTicks(0, lastRound, 1).filter((tick) => tick <= lastRound);
  const yTicks = computeTicks(startsAtZero ? 0 : Math.min(...values), Math.max(...values), 0);
  const getX = (round) => LEFT + (round / lastRound) * (WIDTH - LEFT - RIGHT);
  const getY = (value) => TOP + ((yTicks.at(-1) - value) / (yTicks.at(-1) - yTicks[0])) * (HEIGHT - TOP - BOTTOM);

  const svg = createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" });
  for (const tick of yTicks) {
    svg.append(
      createSvgElement("line", { x1: LEFT, x2: WIDTH - RIGHT, y1: getY(tick), y2: getY(tick) }),
      createSvgElement("text", { x: LEFT - 6, y: getY(tick) + 4, "text-anchor": "end" }, tick),
    );
  }
  for (const tick of xTicks) {
    svg.append(createSvgElement("text", { x: getX(tick), y: HEIGHT - 4, "text-anchor": "middle" }, tick || "round"));
  }
  const legend = Object.assign(document.createElement("div"), { className: "legend" });
  lines.forEach(([label, pairs], index) => {
    const colour = COLOURS[index % COLOURS.length];
    const points = pairs.map(([round, value]) => `${getX(round)},${getY(value)}`);
    const isScatter = label === scatterLabel || points.length === 1;
    // A segment of length zero with round caps is a dot.
    const path = isScatter ? points.map((point) => `M${point}h0`).join("") : `M${points.join("L")}`;
    const style = { fill: "none", stroke: colour, "stroke-width": isScatter ? 5 : 2, "stroke-linecap": "round" };
    svg.append(createSvgElement("path", { d: path, ...style }));
    const entry = Object.assign(document.createElement("span"), { textContent: `● ${label}` });
    entry.style.color = colour;
    legend.append(entry);
  });
  container.replaceChildren(svg, legend);
}
