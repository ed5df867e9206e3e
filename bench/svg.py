"""What the charts have in common. They are written as text so that the scripts need nothing but Python."""

import math

# Told apart by people who are colour-blind too.
ORANGE, BLUE, GREEN = "#d55e00", "#0072b2", "#009e73"


def document(width, height, font_size, elements):
    font = f'font-family="sans-serif" font-size="{font_size}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" {font}>'
    return "\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *elements, "</svg>"])


def text(x, y, words, anchor="middle", colour="#333"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def log_scale(low, high, start, end):
    """Maps values from `low` to `high` onto the coordinates from `start` to `end`."""
    return lambda value: round(start + (end - start) * math.log(value / low, high / low), 1)


def ticks_around(values, ticks):
    """The fewest of `ticks` that span all values."""
    low = max(tick for tick in ticks if tick <= min(values))
    high = min(tick for tick in ticks if tick >= max(values))
    return [tick for tick in ticks if low <= tick <= high]


def grid(ticks, y, left, right):
    """A labelled line across the chart for each tick."""
    for tick in ticks:
        yield f'<path d="M{left} {y(tick)}H{right}" stroke="#ddd"/>'
        yield text(left - 8, y(tick) + 4, f"{tick:,}", "end")
