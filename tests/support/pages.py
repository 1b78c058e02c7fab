"""Chromium's options, and a check of a page's layout."""

import os
import shutil
import subprocess

CHROMIUM_OPTIONS = {"executable_path": shutil.which("chromium")}


def create_trusting_environment(home_directory, ca_certificate):
    """Return the environment of a Chromium whose user has imported `ca_certificate`."""
    (directory := home_directory / ".pki/nssdb").mkdir(parents=True)
    command = ["certutil", "-d", f"sql:{directory}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    subprocess.run(
        [*command, "-A", "-a", "-n", "fedlap", "-t", "C,,"], input=ca_certificate, text=True, check=True
    )
    return os.environ | {"HOME": str(home_directory)}


# Returns the page's defects: horizontal overflow, and chart labels that are small, clipped or overlapping.
LAYOUT_CHECK_SCRIPT = """async () => {
  for (let frame = 0; frame < 3; frame++) await new Promise(requestAnimationFrame);
  const defects = [];
  for (const element of document.querySelectorAll("html, div, section")) {
    if (element.scrollWidth > element.clientWidth + 1) defects.push(`overflow: ${element.tagName}`);
  }
  for (const svg of document.querySelectorAll("svg")) {
    const frame = svg.getBoundingClientRect();
    const texts = [...svg.querySelectorAll("text")];
    const labels = texts.map((text) => [text.textContent, text.getBoundingClientRect()]);
    labels.forEach(([text, box], index) => {
      if (box.height < 11) defects.push(`small: ${text}`);
      if (box.left < frame.left - 1 || box.right > frame.right + 1) defects.push(`clipped: ${text}`);
      for (const [otherText, other] of labels.slice(index + 1)) {
        const overlapsInX = box.left < other.right && other.left < box.right;
        if (overlapsInX && Math.abs(box.top - other.top) < 10) defects.push(`overlap: ${text}, ${otherText}`);
      }
    });
  }
  return defects;
}"""
