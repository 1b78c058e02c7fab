// Creates the rows of a job's funnel. Attribute values and details come from clients, and stay text.

import { createElement } from "./charts.js";

const MAX_COLUMN_COUNT = 6;

export function createFunnelRows({ values: allValues, stages }) {
  const values = allValues.slice(0, MAX_COLUMN_COUNT);
  const countOthers = (clients) => values.reduce((count, value) => count - clients.by_value[value], clients.count);
  const hasOthers = countOthers(stages[0]) > 0;

  function createRow(className, label, clients, ...notes) {
    const counts = [clients.count, ...values.map((value) => clients.by_value[value]), ...(hasOthers ? [countOthers(clients)] : [])];
    const cells = [label, ...counts.map((count) => `${clients.is_estimate ? "~" : ""}${count.toLocaleString("en")}`)];
    return createElement("tr", { className }, ...cells.map((text) => createElement("td", {}, text)), createElement("td", {}, ...notes));
  }

  function createLossRow(loss) {
    const details = Object.entries(loss.details).map(([text, count]) => createElement("p", {}, `${count}: `, createElement("bdi", {}, text)));
    return createRow(loss.is_fault ? "loss warning" : "loss", loss.reason_code, loss, loss.description, ...details);
  }

  const headings = ["", "(all)", ...values, ...(hasOthers ? ["(other)"] : []), ""];
  return [
    createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text))),
    ...stages.flatMap((stage) => [...stage.losses.map(createLossRow), createRow("stage", stage.name, stage)]),
  ];
}
