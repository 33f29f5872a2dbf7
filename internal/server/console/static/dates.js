// Fields for dates. A browser gives an impossible date the same value as an empty field.

export const isUnreadable = (date) => date.validity.badInput || !/^(\d{4}-\d\d-\d\d)?$/.test(date.value);

// watchReadability calls changed when a field goes from empty to impossible or back, which gives no input event.
export function watchReadability(date, changed) {
  let wasBad = false;
  date.onkeyup = date.onblur = () => {
    if (wasBad !== date.validity.badInput) changed();
    wasBad = date.validity.badInput;
  };
}
