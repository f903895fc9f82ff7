#!/bin/bash
# A card's limit is a *Cents with omitzero, and Cents has an IsZero method. The limit is set to 0, so a charge must be
# refused, or else the declaration must panic (promise 874). CONTROL=1 sets a limit of 1.
export OMITZERO=1
. "$(dirname "$0")/bank.sh"
"$BANK" 2>&1 | grep 'cannot be stored' && exit 0
fleet 1
client shop client-shop
need shop 20 dial; need shop 20 limit "${CONTROL:-0}"
ask shop 20 charge 5000; echo "the charge: $ANSWER"
[[ $ANSWER == *"over the limit"* ]]
