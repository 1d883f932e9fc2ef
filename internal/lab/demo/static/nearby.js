// A map of the dispatcher's team, and those of it who are near a pin. The policy says who is in the team.

import { post } from "./api.js";
import { find, h } from "./dom.js";
import { sql } from "./fanlight.js";
import { list } from "./list.js";
import { reporting } from "./notice.js";

/**
 * @import { Place } from "./api.js"
 * @import { Sql } from "./fanlight.js"
 * @import { Pane } from "./pane.js"
 * @typedef {{ id: bigint, name: string, km: number }} Neighbour
 */

const kmPerDegree = 111.2;
const mapKm = 14;
const radiusKm = 4;
/** @type {Record<string, [east: number, north: number]>} */
const arrows = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] };

/**
 * Over a few kilometres the earth is flat, so this needs no extension.
 * @param {Place} place
 * @returns {Sql<Neighbour>}
 */
const near = ({ lat, lon }) => sql`
  SELECT id, name, km FROM (
    SELECT id, name, (point((lon - ${lon}) * cos(radians(lat)), lat) <-> point(0, ${lat})) * ${kmPerDegree} AS km
    FROM technicians) t
  WHERE km <= ${radiusKm} ORDER BY km, id LIMIT 5`;

/**
 * Puts an element on the map, some kilometres from its middle.
 * @param {HTMLElement} element
 * @param {number} east
 * @param {number} north
 */
function put(element, east, north) {
  Object.assign(element.style, { left: `${50 + (100 * east) / mapKm}%`, top: `${50 - (100 * north) / mapKm}%` });
  return element;
}

/** @param {Pane} pane */
export function watchNearby(pane) {
  const { id, depot } = pane.user;
  if (!depot) return;
  const kmPerLon = kmPerDegree * Math.cos((depot.lat * Math.PI) / 180);

  /** @type {Sql<Place & { id: bigint, name: string }>} */
  const team = sql`SELECT id, name, lat, lon FROM technicians ORDER BY id`;
  pane.watch("team", team, (rows) => {
    const dots = rows.map(({ id, name, lat, lon }) =>
      put(h("span", { title: name }, String(id)), (lon - depot.lon) * kmPerLon, (lat - depot.lat) * kmPerDegree),
    );
    find("#team").replaceChildren(...dots);
  });

  const show = list(find("#nearby"), (/** @type {Neighbour} */ { name, km }) =>
    h("li", {}, name, h("small", {}, `${km.toFixed(1)} km`)),
  );
  let pin = [0, 0];
  const movePin = (/** @type {number[]} */ ...to) => {
    pin = to.map((km) => Math.min(Math.max(km, -mapKm / 2), mapKm / 2));
    const [east, north] = pin;
    put(find("#pin"), east, north).style.width = `${(200 * radiusKm) / mapKm}%`;
    pane.watch("nearby", near({ lat: depot.lat + north / kmPerDegree, lon: depot.lon + east / kmPerLon }), show);
  };
  movePin(0, 0);

  const map = find("#map");
  map.onclick = ({ clientX, clientY, detail }) => {
    if (detail === 0) return; // A key has no place.
    const { left, top, width, height } = map.getBoundingClientRect();
    movePin(((clientX - left) / width - 0.5) * mapKm, (0.5 - (clientY - top) / height) * mapKm);
  };
  map.onkeydown = (event) => {
    const step = arrows[event.key];
    if (!step) return;
    event.preventDefault();
    movePin(pin[0] + step[0], pin[1] + step[1]);
  };
  find("#drive").onclick = reporting(async () => {
    const { rows } = await post("drive", { user: id });
    return `${rows} technicians drove on.`;
  });
}
