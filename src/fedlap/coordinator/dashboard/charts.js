// Line charts and timelines as SVG, for the dashboard and for the report of a simulation.
// A chart is drawn at its container's width in pixels, so its text has the same size on every screen.

const COLOURS = ["#2f7ed8", "#e08a00", "#009e73", "#cc79a7", "#d55e00", "#56b4e9", "#888888"];
const [HEIGHT, RIGHT, TOP, BOTTOM] = [200, 16, 18, 22];
const [CHARACTER_WIDTH, PIXELS_PER_TICK, LANE_HEIGHT, MAX_LABEL_LENGTH] = [8, 80, 7, 12];
const drawFunctions = new WeakMap();
const resizeObserver = new ResizeObserver((entries) =>
  requestAnimationFrame(() => entries.forEach(({ target }) => drawFunctions.get(target)())),
);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Fills `container` with the elements that `draw(width)` returns, now and after every resize.
function drawAtContainerWidth(container, draw) {
  drawFunctions.set(container, () => container.clientWidth && container.replaceChildren(...draw(container.clientWidth)));
  drawFunctions.get(container)();
  resizeObserver.observe(container);
}

const formatNumber = (value, maximumSignificantDigits) =>
  value.toLocaleString("en", { maximumSignificantDigits, notation: Math.abs(value) < 1e7 ? "standard" : "scientific" });
const formatTick = (value) => formatNumber(value, 7);
const getColour = (index) => COLOURS[index % COLOURS.length];
const computeMargin = (labels) => 8 + CHARACTER_WIDTH * Math.max(...labels.map((label) => label.length));

// Returns round values that span [minimum, maximum] in about `stepCount` steps.
function computeTicks(minimum, maximum, smallestStep, stepCount = 4) {
  const roughStep = (maximum - minimum || 1) / stepCount;
  const power = 10 ** Math.floor(Math.log10(roughStep));
  const step = Math.max(power * [1, 2, 5, 10].find((factor) => factor * power >= roughStep), smallestStep);
  const first = Math.floor(minimum / step);
  const length = Math.max(Math.ceil(maximum / step) - first, 1) + 1;
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(10)));
}

// Returns an SVG element with an x axis from 0 to `lastX`, and the function that scales x.
// `markers` are [x, label] pairs, drawn as vertical lines. Labels that would overlap merge into a range.
function createFrame(lastX, markers, { width, height, left, title }) {
  const getX = (x) => left + (x / lastX) * (width - left - RIGHT);
  const svg = createSvgElement("svg", { width, height, role: "img", "aria-label": title });
  for (const tick of computeTicks(0, lastX, 1, (width - left) / PIXELS_PER_TICK).filter((tick) => tick <= lastX)) {
    svg.append(createSvgElement("text", { x: getX(tick), y: height - 4, "text-anchor": "middle" }, tick));
  }
  const groups = [];
  for (const [x, label] of markers.filter(([x]) => x >= 0 && x <= lastX).sort(([a], [b]) => a - b)) {
    svg.append(createSvgElement("path", { d: `M${getX(x)},${TOP - 2}V${height - BOTTOM}`, class: "marker" }));
    const group = groups.at(-1);
    if (group && getX(x) - group.x < CHARACTER_WIDTH * (group.text.length / 2 + 3)) group.text = `${group.first}–${label}`;
    else groups.push({ x: getX(x), first: label, text: String(label) });
  }
  for (const { x, text } of groups) {
    svg.append(createSvgElement("text", { x, y: TOP - 6, "text-anchor": "middle", class: "marker-label" }, text));
  }
  return [svg, getX];
}

// `entries` are [text, colour] pairs.
function listLegendItems(entries, xText) {
  const items = entries.map(([text, colour]) => {
    const item = createElement("span", {}, text);
    item.style.setProperty("--colour", colour);
    return item;
  });
  return [...items, createElement("i", {}, xText)];
}

// `series` maps a label to [round, value] pairs. A null value is a gap. The x axis ends at `lastRound`.
// The series `scatterLabel` is drawn as unconnected points. The legend shows the values under the pointer.
export function drawChart(container, series, lastRound, options = {}) {
  const { startsAtZero = true, scatterLabel = null, markers = [], smallestStep = 0, xLabel = "round" } = options;
  const lines = Object.entries(series)
    .map(([label, pairs], index) => ({ label, pairs, colour: getColour(index) }))
    .filter(({ pairs }) => pairs.some(([, value]) => value !== null));
  const points = lines.flatMap(({ pairs }) => pairs).filter(([, value]) => value !== null);
  const values = points.map(([, value]) => value);

  drawAtContainerWidth(container, (width) => {
    if (!lines.length) return [createElement("p", { className: "note" }, "No data yet.")];
    const yTicks = computeTicks(startsAtZero ? 0 : Math.min(...values), Math.max(...values), smallestStep);
    const getY = (value) => TOP + ((yTicks.at(-1) - value) / (yTicks.at(-1) - yTicks[0])) * (HEIGHT - TOP - BOTTOM);
    const left = computeMargin(yTicks.map(formatTick));
    const title = `${lines.map(({ label }) => label).join(", ")} by round`;
    const [svg, getX] = createFrame(lastRound, markers, { width, height: HEIGHT, left, title });
    for (const tick of yTicks) {
      svg.append(
        createSvgElement("line", { x1: left, x2: width - RIGHT, y1: getY(tick), y2: getY(tick) }),
        createSvgElement("text", { x: left - 6, y: getY(tick) + 4, "text-anchor": "end" }, formatTick(tick)),
      );
    }
    for (const { label, pairs, colour } of lines.toReversed()) {
      const isScatter = label === scatterLabel || pairs.length === 1;
      // A segment of length zero with round caps is a dot.
      const commands = pairs.map(([round, value], index) => {
        const isConnected = !isScatter && index && pairs[index - 1][1] !== null;
        return value === null ? "" : `${isConnected ? "L" : "M"}${getX(round)},${getY(value)}h0`;
      });
      svg.append(createSvgElement("path", { d: commands.join(""), stroke: colour, class: isScatter ? "points" : "line" }));
    }

    const legend = createElement("div", { className: "legend" });
    const showValues = (round) => {
      const entries = lines.map(({ label, pairs, colour }) => {
        const value = pairs.find(([x]) => x === round)?.[1] ?? null;
        return [value === null ? label : `${label} ${formatNumber(value, 5)}`, colour];
      });
      legend.replaceChildren(...listLegendItems(entries, round === null ? xLabel : `round ${round}`));
    };
    svg.addEventListener("pointermove", ({ offsetX }) => {
      const getDistance = ([round]) => Math.abs(getX(round) - offsetX);
      showValues(points.reduce((nearest, point) => (getDistance(point) < getDistance(nearest) ? point : nearest))[0]);
    });
    svg.addEventListener("pointerleave", () => showValues(null));
    showValues(null);
    return [svg, legend];
  });
}

// `rows` maps a label to one list of [start, stop] spans for each of `laneLabels`.
// With `hasTails`, the spans after a lane's first one are pale.
export function drawTimeline(container, rows, laneLabels, lastSecond, { markers = [], hasTails = false } = {}) {
  const rowHeight = (laneLabels.length + 1) * LANE_HEIGHT;
  const height = TOP + Object.keys(rows).length * rowHeight + BOTTOM;
  const labels = Object.keys(rows).map((label) =>
    label.length > MAX_LABEL_LENGTH ? `…${label.slice(1 - MAX_LABEL_LENGTH)}` : label,
  );
  drawAtContainerWidth(container, (width) => {
    const left = computeMargin(labels);
    const [svg, getX] = createFrame(lastSecond, markers, { width, height, left, title: laneLabels.join(", ") });
    Object.values(rows).forEach((lanes, row) => {
      const top = TOP + row * rowHeight;
      svg.append(createSvgElement("text", { x: left - 6, y: top + rowHeight / 2, "text-anchor": "end" }, labels[row]));
      lanes.forEach((spans, lane) => {
        const y = top + (lane + 0.5) * LANE_HEIGHT;
        // A shorter bar leaves a visible gap between consecutive spans.
        const bars = spans.map(([start, stop]) => `M${getX(start)},${y}h${Math.max(getX(stop) - getX(start) - 0.6, hasTails ? 2 : 0.6)}`);
        const stroke = { stroke: getColour(lane), "stroke-width": LANE_HEIGHT - 1 };
        if (hasTails) svg.append(createSvgElement("path", { d: bars.splice(1).join(""), opacity: 0.4, ...stroke }));
        svg.append(createSvgElement("path", { d: bars.join(""), ...stroke }));
      });
    });
    const entries = laneLabels.map((label, lane) => [label, getColour(lane)]);
    return [svg, createElement("div", { className: "legend" }, ...listLegendItems(entries, "seconds"))];
  });
}
